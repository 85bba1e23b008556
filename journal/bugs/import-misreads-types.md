# Types of later files and pandas periods were misread

**Found by.** A model tester of import and export.

**Symptom.** A `list<int64>` column that began in a later file with empty lists became `[]string`. The month 2021-03
became 614.

**Cause.** Only the first part's schema reached the nodes, which inferred the rest from values. A period's unit is only
in the Arrow extension metadata.

**Fix.** The command sends each change of the schema before the part that needs it. It no longer declares attributes
that only the namespace defines, which a restore may discard meanwhile. Periods are refused like durations.

**Cost.** One new route.

**Test.** `a_later_file_declares_the_types_of_its_columns`, `a_part_does_not_declare_what_only_the_namespace_defines`,
`periods_are_refused_unless_excluded`.
