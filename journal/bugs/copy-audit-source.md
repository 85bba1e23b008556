# An abandoned copy had no audit line with its source

## Symptom

A model tester of the clients disconnected during the build of a copy. Its rows were published, and no audit line named their
source.

## Cause

The handler passed the source only with a successful response. So did the creation of a snapshot with its name.

## Fix

Handlers set those names before they start the operation. The `publish_import` line also has the source, which covers a killed
query node.

## Test

`the_lines_of_a_copy_whose_client_disconnects_name_its_source`.
