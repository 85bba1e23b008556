# A killed directory export left a hidden file with rows

**Found by** a model tester of the clients.

**Symptom.** After SIGKILL during the first file, a successful repetition left a hidden file of 4 MiB.

**Cause.** [The cleanup](bug-failed-exports-leave-jobs.md) matched by the file's name, which includes the id of the job.

**Fix.** It matches by the name of the command's output. That has no cost.

**Test.** `a_directory_export_removes_the_hidden_file_of_an_earlier_job`.
