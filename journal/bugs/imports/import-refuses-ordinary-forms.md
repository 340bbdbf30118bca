# An import refused three ordinary forms of a file

**Found by** an independent test that saved sample files as other programs do. Release 0.3.0 refuses all three too.

| Form | Cause | Rule now |
|---|---|---|
| Lines that end in CR | The CSV reader knows only LF and CRLF. | In a file without LF, each CR ends a line. |
| `1.25050E+03` | Every exponent was refused, because a spreadsheet rounds to the digits that it shows. | It is read if it has every digit down to the minor unit, so that none can be lost. |
| `1, a, b, 1, 5,"rent, May"` | The check for an unquoted `Acme, Inc` needs a space after every comma, and counted those before and within quotes. | Under a padded header, it ignores those. |

**Cost.** None.

**Left refused, with the cause.** `1.2505E+03` in a currency with two decimals. One padded name in an unpadded row, if the row would have its
required cells with that name joined to the previous one. Accepting it when the joined row has no valid amount would turn a split name beside
an amount such as `n/a` into a silent misreading.

**Tests.** `TestOrdinaryFormsOfAFileGiveTheSameObligations`, `TestAmbiguousFormsOfAFileAreRefusedWithTheCause` and `TestParse`.
