# A later `offset` page can have a nearer row

**Found by.** A model's review of the documented limits.

**Symptom.** The distances of an `ANN` search ascend within each page, but not always across pages.

**Cause.** A later page searches more widely, and can find a row that the first page missed.

**Why there is no fix.** The pages of a query are disjoint, and together have every matching row once `top_k` reaches their number. So a row
that the first page misses must appear on a later one, after farther rows. Only a first page without any miss avoids that, which is `kNN`.

**Test.** `check_pages_are_disjoint` in the simulation tests what is promised.
