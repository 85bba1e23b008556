# A retry is refused hours after an upgrade

- **Found by:** a model tester of upgrades.
- **Symptom:** Two hours after an upgrade from 0.2.0, the marked retry of a request that had never arrived got `outcome_unknown`.
- **Cause:** A head of an earlier format counted as lacking records up to the moment of each decoding.
- **Fix:** It lacks them only up to the modification time of the object.
- **Cost:** None.
- **Test:** `head_of_format_6_lacks_records_only_until_its_modification`.
