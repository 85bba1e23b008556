//! Division of a sequence into batches of bounded size.

/// Packs consecutive `items` into batches of at most `max_bytes`. A larger item is a batch by itself.
pub fn pack_by_bytes<T>(
    items: impl IntoIterator<Item = T>,
    max_bytes: u64,
    get_bytes: impl Fn(&T) -> u64,
) -> Vec<Vec<T>> {
    let (mut batches, mut batch_bytes) = (Vec::<Vec<T>>::new(), 0);
    for item in items {
        let item_bytes = get_bytes(&item);
        batch_bytes += item_bytes;
        match batches.last_mut() {
            Some(batch) if batch_bytes <= max_bytes => batch.push(item),
            _ => {
                batch_bytes = item_bytes;
                batches.push(vec![item]);
            }
        }
    }
    batches
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_single_item_exceeds_max_bytes() {
        let expected = [vec![4, 6], vec![1], vec![25], vec![3, 3], vec![5]];
        assert_eq!(pack_by_bytes([4, 6, 1, 25, 3, 3, 5], 10, |bytes| *bytes), expected);
    }
}
