# bugs/backup

- [An added log archive spoiled the last cut of the old one](added-archive-splits-cycles.md)
- [One wrong clock made backups unrestorable, or deleted them](archive-clock.md)
- [The log archive waited for hours for a snapshot that no leader took](archive-needs-later-snapshot.md)
- [The status showed no backup while a last copy was running](copy-outlasts-disabled-status.md)
- [A cut-off log archive gave a backup without confirmed writes](cut-off-archive.md)
- [Damage elsewhere kept a group from its intact copy](damage-prevents-rebuild.md)
- [`backup status` on a damaged manifest stopped the backup](damaged-manifest-stops-copies.md)
- [One damaged day record stopped the copy of all later ones](damaged-record-stops-day-copies.md)
- [`accept-loss --without` did not wait for a silent log archive](decision-ignores-silent-archive.md)
- [A location that was deleted during a copy was refused afterwards](deleted-location-is-refused.md)
- [A repeated `backup enable` reset the retention, or replaced the key](enable-resets-settings.md)
- [One small object could make a backup useless](lost-descriptor.md)
- [Moved days were not verified, had no second copy, and could go to an empty mount point](moved-days.md)
- [Directory markers, versions and temporary credentials of a store](object-stores.md)
- [One archive that was down stopped the backup of all groups](one-archive-down.md)
- [A snapshot never reached the log archive over a slow link](refill-cancels-itself.md)
- [A replaced log archive deleted its successor's chunks](replaced-archive-prunes.md)
- [`restore --time` lost up to an interval before an added ledger](restore-before-added-group.md)
- [A restore loses the writes of intact groups](restore-loses-intact-groups.md) (known issue)
- [The status was 0 for a backup that lacked a chunk](status-after-lost-chunk.md)
- [The status was 0 although a moved day was damaged](status-misses-moved-day.md)
- [A default retention could delete the states of a backup with a longer one](unchosen-retention.md) (known issue)
- [`backup verify` reported an expired chunk as damage](verify-during-retention.md)
- [`backup verify` checked an earlier location](verify-in-outdated-directory.md)
- [`day verify` made the log archive read a moved day 10 to 12 times](verify-rereads-moved-records.md)
- [A rebuild lost confirmed writes while the group's time stood still](witness-without-index.md)
