# Concatenated Parquet files gave the rows of the first

**Found by.** A model tester of the clients, as a lead.

**Symptom.** The import of `cat a.parquet b.parquet` succeeded with only the rows of `a` if both had pages of equal sizes. Otherwise it failed with a decoding error.

**Cause.** The reader takes the last footer, whose offsets then address the pages of the first file.

**Fix.** The earlier files must fit into the bytes that the footer does not account for, so that many bytes are searched for `PAR1PAR1`. Refusing every gap would refuse writers that store unlisted metadata.

**Cost.** One more read, of the size of that gap, for a file that has one.

**Test.** `concatenated_parquet_files_are_refused`.
