//! The number of matching rows, in total or by group.

use pagevec_error::Result;
use pagevec_index::{AttributeOutput, AttributeSelect, Filter, InvalidInput, SelectMode};

use super::ReadOutput;
use crate::query::attribute_scan::AttributeScan;
use crate::query::version_reader::VersionReader;
use crate::request::{GroupCount, GroupCountRequest, ReadResult};

impl VersionReader<'_> {
    pub(super) async fn count_rows(self, filter: Option<Filter>) -> Result<ReadOutput> {
        let _guard = self.state.lookups.lock_stage().await;
        let reply = self.service.select_rows(self.namespace, self.version, filter, SelectMode::Count).await?;
        Ok(ReadResult::Count(reply.count).into())
    }

    pub(super) async fn count_groups(self, request: &GroupCountRequest) -> Result<ReadOutput> {
        let GroupCountRequest { filter, keys, limit } = request;
        let Self { service, namespace, version, state } = self;
        let _guard = state.lookups.lock_stage().await;
        if keys.is_empty() || keys.iter().filter(|key| key.is_per_element).count() > 1 {
            return Err(InvalidInput::new(
                "group_by needs at least one attribute, and at most one ForEachUnique",
            )
            .into());
        }
        let schema = version.get_schema();
        let types =
            keys.iter().map(|key| schema.get_column_type("group_by", &key.attribute, key.is_per_element));
        let types = types.collect::<Result<Vec<_>, _>>()?;
        let select = AttributeSelect::new(
            keys.iter().map(|key| key.attribute.clone()).collect(),
            AttributeOutput::GroupCounts { limit: *limit },
        );
        let mut filter = filter.clone();
        filter.iter_mut().try_for_each(|filter| schema.conform_filter(filter))?;
        let reply = AttributeScan::new(service, namespace, version, filter, &state.lookups)
            .select_entries(select)
            .await?;
        let groups = reply.groups.into_iter().map(|(keys, row_count)| GroupCount {
            values: keys.iter().zip(&types).map(|(key, &scalar_type)| key.to_scalar(scalar_type)).collect(),
            row_count,
        });
        Ok(ReadResult::Groups(groups.collect()).into())
    }
}
