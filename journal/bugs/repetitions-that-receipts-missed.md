# Three repeated imports needed no confirmation

**Found by** reading the code, and then reproduced with the real programs.

| Sequence | Symptom | Cause | Fix |
|---|---|---|---|
| Commit an import, delete one of its rows, take a snapshot before the publication, restore it, repeat the import | The deleted row returned | The restore dropped the receipts of unpublished imports, but kept the deletes after their commits. The simulation's model had the same rule | Those receipts count as discarded, as after a cancellation |
| Import a file and its correction in one command, and then the first file alone | The correction was undone | No version had followed the receipt, but a later file had | Only a repetition with every digest of that import passes unconfirmed |
| In format 6, commit an import, delete a row and cancel the import. Upgrade, and repeat it | The deleted row returned | The upgrade ignored `import_commits` | A recorded commit gives the wildcard receipt |

**Cost.** A directory that has gained a file needs a confirmation even if nothing was written, because digests do not show whether files share ids. The error names the new files.

**Limits.** The same files in another order look like files with corrected attributes, so they pass once if nothing has followed. A head from before `import_commits` has no trace of a cancelled import.

**Tests.** `a_restore_keeps_the_receipts_of_an_import_that_was_unpublished_at_its_snapshot`, `a_repetition_does_not_undo_a_later_file_of_the_same_import`,
`a_cancelled_import_gets_a_wildcard_receipt_unless_it_has_removed_the_namespace`.
