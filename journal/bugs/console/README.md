# bugs/console

- [The record of operators' actions omitted approvals and faults, and exchanged a trade's parties](actions-omit-approvals.md)
- [The console's approval did not say that a withdrawal is already paid](approval-omits-already-paid.md)
- [The console blamed a ledger or shard while the finders were down](console-blames-ledgers.md)
- [The console reported an applied payment as refused after the browser's resend](console-browser-resend.md)
- [One click on Kill killed two replicas](console-fault-resend.md)
- [The console and `cycle get` showed guessed, partial or mislabelled figures](console-figures.md)
- [The test of the focus after Back missed its bug](console-focus-test-race.md)
- [The console reported an applied payment as refused after a proxy's JSON error](console-proxy-error.md)
- [The console acted without being asked, or on another target than it had shown](console-unrequested-actions.md)
- [The console showed refused and repeated decisions as done](decision-results.md)
- [The console paid on a double click, misstated held cash, and named one blocker](double-click-and-blockers.md)
- [The console's questions did not say what a write does](questions-omit-effects.md)
- [The console showed certain refusals as unknown results, or with a wrong reason](refusals-as-unknown.md)
- [The console showed a trade's second amount in the wrong currency](trade-amount-currency.md)
- [A rejected void applied through a second approval](void-approved-twice.md)
- [The repetition of a second void reopened a rejected one](void-reopened-by-repetition.md)
