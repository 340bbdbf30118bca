# The test of the focus after Back missed its bug

**Found by** an independent test of the console's fixes.

**Symptom.** With the fix in `RESTORED_CONTROLS` reverted, the test failed in only 2 of 8 runs.

**Cause.** It counted `InjectFault` calls right after Enter, but that call now follows an awaited `GetClusterStatus`.

**Fix.** It also checks the fault in `localStorage`, which is stored synchronously.

**Cost.** None.

**Test.** `TestConsoleActsOnTheShownTarget`.
