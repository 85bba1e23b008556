//! The check of a delete filter against the rows that it matches.

use pagevec_index::{Filter, SelectMode};

use crate::Node;
use crate::error::{Error, ErrorCode, Result};
use crate::namespace::{Namespace, Snapshot};

impl Node {
    /// Fails if `filter` matches a row of `snapshot` only because a missing attribute sorts before every value.
    pub(super) async fn check_range_delete(
        &self,
        namespace: &Namespace,
        snapshot: &Snapshot,
        mut filter: Filter,
    ) -> Result<()> {
        snapshot.get_schema().conform_filter(&mut filter)?;
        let mut strict_filter = filter.clone();
        let attribute_names = strict_filter.exclude_missing_from_ranges();
        let Some(first_name) = attribute_names.first() else { return Ok(()) };
        let difference = Filter::And(vec![filter, !strict_filter]);
        let row_count =
            self.select_conformed_rows(namespace, snapshot, Some(difference), SelectMode::Count).await?.count;
        if row_count == 0 {
            return Ok(());
        }
        let message = format!(
            "delete_by_filter has a range condition on {attribute_names:?} that matches {row_count} rows only \
             because they lack the attribute. To keep those rows, use \
             [\"And\", [condition, [{first_name:?}, \"NotEq\", null]]]; to delete them too, use \
             [\"Or\", [condition, [{first_name:?}, \"Eq\", null]]]"
        );
        Err(Error::new(ErrorCode::InvalidInput, message))
    }
}
