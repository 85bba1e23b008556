//! Runs each target on fixed mutations of its seeds.

use pagevec_fuzz::*;
use pagevec_index::decode_rows;

const THREAD_COUNT: usize = 8;

/// Case N is the same mutation of the same seed in every run. A failure leaves its input in the temporary directory.
fn check_target(target: &Target, case_count: usize) {
    let seeds = (target.list_seeds)();
    for (index, seed) in seeds.iter().enumerate() {
        assert!((target.check_input)(seed), "seed {index} with selector {} is refused", seed.selector);
    }
    let check_case = |&case_index: &usize| {
        let mut input = seeds[case_index % seeds.len()].clone();
        mutate_payload(&mut input.payload, case_index as u64);
        std::panic::catch_unwind(|| (target.check_input)(&input)).unwrap_or_else(|_| {
            let path = format!("{}/{}-{case_index}", env!("CARGO_TARGET_TMPDIR"), target.name);
            std::fs::write(&path, input.to_bytes()).unwrap();
            panic!("case {case_index} with selector {} fails; its input is {path}", input.selector)
        })
    };
    let accepted_count: usize = std::thread::scope(|scope| {
        let start_thread =
            |first| scope.spawn(move || (first..case_count).step_by(THREAD_COUNT).filter(check_case).count());
        let threads = Vec::from_iter((0..THREAD_COUNT).map(start_thread));
        threads.into_iter().map(|thread| thread.join().unwrap()).sum()
    });
    // Both the validation and the code behind it must be reached.
    let expected_range = case_count / 50..case_count - case_count / 50;
    assert!(expected_range.contains(&accepted_count), "{accepted_count} of {case_count} cases are accepted");
}

#[test]
fn mutated_files_are_refused_or_read_consistently() {
    check_target(&FILES, 30_000);
}

#[test]
fn mutated_filters_are_refused_or_select_the_matching_rows() {
    check_target(&FILTERS, 100_000);
}

#[test]
fn mutated_frames_give_the_messages_of_the_reference_decoder() {
    check_target(&FRAMES, 100_000);
}

#[test]
fn mutated_messages_never_panic() {
    check_target(&MESSAGES, 50_000);
}

#[test]
fn mutated_objects_are_refused_or_can_be_written_back() {
    check_target(&OBJECTS, 30_000);
}

#[test]
fn mutated_pages_never_panic() {
    check_target(&PAGES, 20_000);
}

#[test]
fn mutated_requests_are_refused_or_stored_unchanged() {
    check_target(&REQUESTS, 30_000);
}

/// An exhaustive search then has fewer than `top_k` finite distances, although its bound excludes further rows.
#[test]
fn a_record_with_a_nan_component_ends_the_search_with_an_error() {
    let original = ARTIFACTS.iter().find(|artifact| artifact.is_log).unwrap();
    let mut records = original.frames.iter().filter(|(_, kind)| **kind == PRIMARY_RECORD_KIND);
    let has_error = records.any(|(&frame, _)| {
        let mut payload = original.get_payload(&frame);
        let bytes = AlteredArtifact { original, frame, payload: &payload }.read_range(&frame);
        let vector = decode_rows(&frame, &bytes, original.dimension).unwrap().1.vectors;
        let vector_bytes = Vec::from_iter(vector.iter().flat_map(|value| value.to_le_bytes()));
        let offset = payload.windows(vector_bytes.len()).position(|bytes| bytes == vector_bytes).unwrap();
        payload[offset..][..4].copy_from_slice(&f32::NAN.to_le_bytes());
        query_artifact(AlteredArtifact { original, frame, payload: &payload })
            .is_err_and(|error| error.message.contains("distance estimates"))
    });
    assert!(has_error, "no altered record is a candidate of the exhaustive search");
}
