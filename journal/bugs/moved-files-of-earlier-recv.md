# An upgraded `recv` repeated the moved files of a killed one

- **Found by:** an independent tester of 3ea0a05, clients part.
- **Symptom:** A `recv` of 0.3.0 or earlier is killed before its acknowledgement, and its files are
  moved out of the directory. After the upgrade, `recv` saves them again.
- **Cause:** Those releases left only a staged file with a second link. A hard-link backup of a file
  that was staged but never saved leaves exactly the same (recv-link-count.md).
- **Fix:** The directory cannot tell the two apart, so `recv` refuses, as in
  repeated-file-without-rename-flag.md. It does so only when such a bundle is received again.
- **Failed attempts:** The first version also refused for an incomplete staged file, and called it a copy
  (`changes5-recv-offers-hidden-partial-copy`, by an independent tester). The second discarded a file of another
  size than its bundle. But the staged name is a link to the saved file, so an edit of that file caused a duplicate
  (`hosts6-recv-repeats-edited-file`, by an independent tester). A saved file that is truncated and deleted looks like
  an incomplete one after `chmod`, so no size is safe. `recv` refuses again, and says that the file may be incomplete.
- **Cost:** The user must delete or move the copies, also after a hard-link backup or `chmod -R`.
- **Removed:** The staged files of those releases are [now ignored](../migrations.md#costs). The rule remains for file systems without the rename flag.
- **Test:** `test_linked_file_that_was_moved_and_edited_is_not_repeated`, `test_acknowledged_linked_file_needs_no_decision`.
