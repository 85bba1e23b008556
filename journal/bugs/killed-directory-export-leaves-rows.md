# A killed directory export left a hidden file with rows

**Found by** a model tester of the clients.

**Symptom.** After SIGKILL during the first file, a successful repetition left a hidden file of 4 MiB.

**Cause.** [The cleanup](failed-exports-leave-jobs.md) matched by the file's name, which includes the id of the job.

**Fix.** An export to a directory removes every hidden export file in it that no command has locked. That has no cost.

**Failed attempt.** Matching by the directory's name missed the files of a command that had named it `.` or by a symbolic link, as a model tester of recent commits showed.

**Test.** `a_directory_export_removes_the_hidden_file_of_an_earlier_job`, `the_hidden_file_of_a_killed_export_is_removed_under_any_name_of_its_directory`.
