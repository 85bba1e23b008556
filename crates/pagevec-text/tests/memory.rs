//! The memory and the compile time of patterns. It needs its own process for the allocator.

use pagevec_text::*;
use peak_alloc::PeakAlloc;

#[global_allocator]
static ALLOCATOR: PeakAlloc = PeakAlloc;

/// One test, because concurrent ones would share the allocator.
#[test]
fn operands_stay_within_their_limits() {
    check_pattern_memory();
    check_compile_time_limit();
    check_prefix_listing();
}

fn check_pattern_memory() {
    let text = "Müller’s reply about the late payment of the invoice. ".repeat(5);
    let with_groups = format!(r"\b{}(?:y{{60}}){{0,100}}\d\b", "(x)?".repeat(200));
    for expression in [with_groups.as_str(), r"\w{20}-123", r"(?i)\w+.{0,30}terminat", "lien"] {
        let baseline_bytes = ALLOCATOR.current_usage();
        ALLOCATOR.reset_peak_usage();
        let pattern = Pattern::new(PatternSyntax::Regex, expression, true).unwrap();
        assert!(!pattern.matches([text.as_str()]));
        let retained_bytes = ALLOCATOR.current_usage() - baseline_bytes;
        assert!(retained_bytes <= pattern.get_memory_bytes(), "{retained_bytes} bytes for {expression}");
        let peak_bytes = ALLOCATOR.peak_usage() - baseline_bytes;
        assert!(peak_bytes <= 8 << 20, "a peak of {peak_bytes} bytes for {expression}");
    }
}

fn check_compile_time_limit() {
    for (syntax, pattern, is_accepted) in [
        (PatternSyntax::CaseInsensitiveGlob, "[ -\u{10FFFF}]".repeat(17), false),
        (PatternSyntax::Glob, "[ -\u{10FFFF}]".repeat(500), true),
        (PatternSyntax::CaseInsensitiveGlob, "[!a-z]".repeat(500), true),
        (PatternSyntax::Regex, format!("(?i){}", r"[\w\W]".repeat(17)), false),
        (PatternSyntax::Regex, format!("(?i:{})", r"\P{Any}".repeat(17)), false),
        (PatternSyntax::Regex, format!("(?i){}", "[[^a]&&b]".repeat(17)), false),
        (PatternSyntax::Regex, format!("(?i){}", r"[\s\S]*[\w.-]+\p{L}[^,]".repeat(8)), true),
    ] {
        assert_eq!(Pattern::check_compile_time(syntax, &pattern).is_ok(), is_accepted, "{pattern}");
    }
}

/// The pages of a query are listed on an I/O thread.
fn check_prefix_listing() {
    let options = AnalyzerOptions::default();
    let text = String::from_iter((0..20_000).map(|number| format!("abc{number} ")));
    let (header, body) = build_index(options, [[text.as_str()].into_iter()].into_iter());
    let index = TextIndex::open(header).unwrap();
    let query = TokenQuery::new(options, TokenOperator::All { last_as_prefix: true }, "abc").unwrap();
    let baseline_bytes = ALLOCATOR.current_usage();
    ALLOCATOR.reset_peak_usage();
    assert_eq!(index.list_ranges(&query).unwrap().len(), 1);
    assert_eq!(index.match_rows(&query, &[1], &body).unwrap(), [1]);
    assert!(ALLOCATOR.peak_usage() - baseline_bytes < 64 << 10);
}
