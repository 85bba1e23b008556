# A cancellation missed the other job of an equal import

**Found by.** A model tester of resumed transfers.

**Symptom.** A command that had started again with smaller parts failed on a bad row, and its first upload stayed open. `DELETE` of a superseded id got 404
while `GET` reported `building`, and the rows were published.

**Cause.** One input can have two jobs, but both cancellations named only one.

**Fix.** Invalid input aborts every upload that the command has joined. `DELETE` follows a superseded id to its successor.

**Cost.** One more request to the node or the store in these cases.

**Test.** `invalid_input_aborts_the_upload_that_the_command_has_left` and `cancelling_a_superseded_import_cancels_its_successor`.
