# The status showed no backup while a last copy was running

**Found by** an intermittent failure of `TestOperatorCommands/backup`.

**Symptom.** A deposit that followed `backup disable` and the status "no continuous backup" was in the backup.

**Cause.** The status was derived from the files alone, so it did not wait for a copy that had already begun.

**Fix.** Until the runner has stopped, the status says that a last copy may still be running. The cost is none.

**Test.** `TestStatusShowsADisabledBackupUntilTheRunnerHasStopped`.
