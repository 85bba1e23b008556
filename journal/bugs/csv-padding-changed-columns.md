# Padding changed the columns and types of a CSV file

**Found by** reading the code, and then reproduced with `pagevec import`.

| Input | Symptom | Cause | Fix |
|---|---|---|---|
| A tab after each delimiter, and the vector in the last column | The attribute `pages;` with the string `12;`, or an error about the id | The tab was tried first, and also separates the vector column | It is tried last. Another delimiter must give several columns |
| `--cell-spaces keep`, and a cell of only spaces among numbers | The column became a string, which range filters compare by its characters | That cell counted as text | It is a missing value, except in a string column |
| `--cell-spaces keep`, and a space before a quoted column name | The name included the quotes | With that flag, a quote after a space is text | The header is refused |

**Tests.** `a_tab_beside_another_delimiter_is_padding_wherever_the_vector_column_is`, `kept_spaces_change_no_type_and_no_column_name`.
