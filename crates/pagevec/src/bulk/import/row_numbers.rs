//! Numbers the rows of files that have no ids, unless that is probably a mistake.

use std::collections::BTreeSet;

use anyhow::{Context, bail, ensure};
use pagevec_index::{ID_FIELD, RowId};

use crate::bulk::formats::{Chunk, is_similar_name};
use crate::bulk::input::InputFile;

pub struct RowNumbering {
    /// The value of `--first-id`.
    first_id: Option<u64>,
    /// `None` until a row is numbered.
    last_id: Option<u64>,
    has_ids: Option<bool>,
    /// Why the list of files would give wrong row numbers.
    file_list_error: Option<anyhow::Error>,
    /// The location of an empty record that no row has followed so far.
    empty_record: Option<String>,
}

impl RowNumbering {
    pub fn new(first_id: Option<u64>, files: &[InputFile]) -> Self {
        Self {
            first_id,
            last_id: None,
            has_ids: None,
            file_list_error: check_file_list(files).err(),
            empty_record: None,
        }
    }

    /// Fails if a row without an id follows an empty record, which may or may not count. `path` is the file of `chunk`.
    pub fn check_empty_records(&mut self, path: &str, chunk: &Chunk) -> anyhow::Result<()> {
        if chunk.has_ids {
            return Ok(());
        }
        let mut preceding_row_count = 0;
        if let (None, Some(record)) = (&self.empty_record, chunk.first_empty_record) {
            self.empty_record = Some(format!("line {} of {path}", record.line_number));
            preceding_row_count = record.preceding_row_count;
        }
        match &self.empty_record {
            Some(location) if chunk.rows.len() > preceding_row_count => bail!(
                "{location} is empty, so the row numbers of the later rows are ambiguous; give it a vector, remove \
                 it, or add an id column"
            ),
            _ => Ok(()),
        }
    }

    pub fn assign_ids(&mut self, chunk: &mut Chunk) -> anyhow::Result<()> {
        ensure!(
            *self.has_ids.get_or_insert(chunk.has_ids) == chunk.has_ids,
            "either every row or no row must have an id"
        );
        if chunk.has_ids {
            ensure!(
                self.first_id.is_none(),
                "the rows have ids, so --first-id does not apply; omit it, or drop the ids with --exclude-column"
            );
            return Ok(());
        }
        if let Some(error) = self.file_list_error.take() {
            bail!("ids would be row numbers, but {error}");
        }
        // MongoDB writes `_id` as an object, whose fields are the attributes.
        let resembles_id = |name: &str| {
            is_similar_name(name, ID_FIELD)
                || name.split_once('.').is_some_and(|(parent, _)| is_similar_name(parent, ID_FIELD))
        };
        let mut names = chunk.column_names.iter().filter(|name| resembles_id(name));
        if self.first_id.is_none()
            && let Some(name) =
                names.find(|name| chunk.rows.attributes.iter().any(|row| row.get(name).is_some()))
        {
            bail!(
                "there is no column {ID_FIELD:?}, but there is {name:?}; pass --id-column {name:?} to use it, or \
                 --first-id to number the rows"
            );
        }
        for id in &mut chunk.rows.ids {
            let number = self.last_id.map_or(self.first_id.or(Some(0)), |last_id| last_id.checked_add(1));
            *id = RowId::Integer(number.context("the row numbers from --first-id overflow")?);
            self.last_id = number;
        }
        Ok(())
    }

    /// Whether rows were numbered although no flag asked for it.
    pub fn has_implicit_ids(&self) -> bool {
        self.first_id.is_none() && self.last_id.is_some()
    }

    pub fn describe_ids(&self) -> Option<String> {
        let (first_id, last_id) = (self.first_id.unwrap_or(0), self.last_id?);
        Some(format!("the ids are the row numbers {first_id} to {last_id} (see --id-column and --first-id)"))
    }
}

fn check_file_list(files: &[InputFile]) -> anyhow::Result<()> {
    let mut revisions = BTreeSet::new();
    if let Some(file) = files.iter().find(|file| !revisions.insert(&file.revision)) {
        bail!("{} is listed twice, which would duplicate its rows", file.name);
    }
    for [InputFile { name: first, .. }, InputFile { name: second, .. }] in files.array_windows() {
        ensure!(
            !is_misordered(first, second),
            "{first} is listed before {second}, as in a shell's sorted expansion; list the files in numeric \
             order, or pass their directory"
        );
    }
    Ok(())
}

/// Whether `first` has a longer and larger number where the names start to differ: `emb_10_3f.npy` and `emb_2_a0.npy`.
fn is_misordered(first: &str, second: &str) -> bool {
    let remove_digits = |name: &str| name.replace(|character: char| character.is_ascii_digit(), "");
    let differ_only_in_digits = remove_digits(first) == remove_digits(second);
    let common_length = first.bytes().zip(second.bytes()).take_while(|(left, right)| left == right).count();
    let [first_digit_count, second_digit_count] = [first, second].map(|name| {
        let remainder = &name.as_bytes()[common_length..];
        let digit_count = remainder.iter().take_while(|byte| byte.is_ascii_digit()).count();
        let is_number = name.as_bytes()[..common_length + digit_count].last().is_some_and(u8::is_ascii_digit);
        // The digits of a hexadecimal hash imply no order.
        let is_hash = remainder.get(digit_count).is_some_and(u8::is_ascii_hexdigit);
        (is_number && !is_hash).then_some(digit_count)
    });
    let has_longer_number =
        first_digit_count.zip(second_digit_count).is_some_and(|(left, right)| left > right);
    (has_longer_number || (differ_only_in_digits && first.len() > second.len()))
        && alphanumeric_sort::compare_str(first, second).is_gt()
}
