# `null` in the keys file widened a key

**Found by** a model tester who followed the manual.

**Symptom.** A key with `"namespace_prefixes": null` read and deleted the namespace of another tenant.

**Cause.** Only `filters` told `null` from an absent field. An empty prefix and `"expires_at": null` were accepted too.

**Fix.** All three make the file invalid.

**Cost.** A file that uses them must omit the fields.

**Test.** `errors_name_the_entry_and_the_invalid_field`.
