# O5: a restore went unnoticed where inode numbers are reused

**Found by** an independent tester (a model), in backup, restore and upgrade.

**How it showed.** On ext4 with 128-byte inodes, some documented restores started no recovery, and commands ran again as attempt 1.

**Cause.** Without creation times, the inode number alone identified a file, and `tar` got the freed numbers back.

**Fix.** The inode's generation (`FS_IOC_GETVERSION`) takes the field of the missing creation time. The change time was rejected, because `chown` alters it. A marker from before this fix has no generation, so its data file must pass the check of [O8](O8-first-release-backup.md). A file system with neither creation times nor generations still rests on inode numbers.

**Test.** `TestRestoreIsDetectedAlthoughInodeNumbersAreReused`, `TestBackupWhoseMarkerHasNoGenerationIsDetected`.

**Cost.** One `ioctl` for each state write on such a file system. The check of older markers caused [J4](J4-upgrade-takes-store-for-copy.md).
