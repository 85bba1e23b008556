# A killed import through a link is imported again under another path (open)

**Found by.** A review of [the fix for relative paths](bug-relative-path-repeats-import.md).

**Symptom.** A command reads its files through a symbolic link named `name=value`, and is killed after its commit. Repeated under the path of the target, it imports again and undoes later deletes.

**Cause.** The resume key includes the link's value. The repetition looks up only the keys that it can derive from its own path and the canonical one.

**Fix.** None was tried. The import would need a second stored key without partition values.

**Test.** None.
