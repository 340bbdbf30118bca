# An import dropped rows without a word

**Found by** an independent test of the command line and its files.

**Symptom.** A file that was sorted with its header lost the half above the header. Two stray quotes lost the rows between them.

**Cause.** Everything before the header was a title, and any quoted cell could span lines.

**Fix.** Every title is listed as skipped, and one that fills the required columns and has a number as its amount refuses the file.
A quoted cell is refused if it has a row's worth of separators and a later line of it resembles a row. Either test alone also
refuses addresses: the first one with many commas, the second one in the first column. An independent test of the fix found
addresses that met both in narrow files, so a separator before a space no longer counts, unless the row itself is padded so.

In a member file without caps, a name above the header cannot be told from a title. It is listed as skipped.

**Cost.** `skipped_rows` has the new kind `title row`.

**Test.** `TestNoRowIsDropped`.
