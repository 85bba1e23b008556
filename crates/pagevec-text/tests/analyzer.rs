//! What each revision of the analyzer matches, both on a value and through its index.

use pagevec_text::*;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value as Json, json};
use unicode_segmentation::UnicodeSegmentation;

const ALL: TokenOperator = TokenOperator::All { last_as_prefix: false };
const PREFIX: TokenOperator = TokenOperator::All { last_as_prefix: true };
const SEQUENCE: TokenOperator = TokenOperator::Sequence { slop: 0 };

/// One sentence in each language, and two forms of one word.
const LANGUAGES: [(&str, &str, [&str; 2]); 18] = [
    ("arabic", "وقّع الطرفان العقد في ٣ مايو", ["العقد", "عقد"]),
    ("danish", "Køberen skal betale årets husleje", ["aftalen", "aftaler"]),
    ("dutch", "De cliënt betaalt 1.250,50 euro's", ["betalingen", "betaling"]),
    ("english", "Smith's e-mail to john.smith@firm.com, Re: INV-17", ["payments", "payment"]),
    ("finnish", "Myyjä hyväksyy sopimuksen ehdot", ["yhtiössä", "yhtiöstä"]),
    ("french", "L'acheteur a réglé où ça coûtait", ["réglées", "régler"]),
    ("german", "Müller kündigt, daß die Straße zählt", ["Verträge", "Vertrag"]),
    ("greek", "Ο νόμος της σύμβασης προϋποθέτει πληρωμές", ["νόμος", "νόμου"]),
    ("hungarian", "A vevő fizetési határidőt kért", ["szerződések", "szerződés"]),
    ("italian", "La società pagherà l'affitto lunedì", ["contratti", "contratto"]),
    ("norwegian", "Kjøperen må betale før påske", ["avtalen", "avtaler"]),
    ("portuguese", "A obrigação de indenização é válida", ["informações", "informação"]),
    ("romanian", "Părțile încheie contractul mâine", ["contractele", "contractul"]),
    ("russian", "Покупатель оплатил счёт № 7", ["договоры", "договора"]),
    ("spanish", "García pagó la indemnización del año", ["obligaciones", "obligación"]),
    ("swedish", "Köparen måste betala för våningen", ["avtalen", "avtal"]),
    ("tamil", "பட்டு ஒப்பந்தம் பற்றி கடிதம்", ["நாடுகள்", "நாடு"]),
    ("turkish", "ödeme ılık ihale için yapıldı", ["sözleşmeler", "sözleşme"]),
];

fn create_options(mut fields: Json, revision: u8) -> AnalyzerOptions {
    fields["revision"] = revision.into();
    serde_json::from_value(fields).unwrap()
}

/// Returns the indexes of the `rows` that match. The index must give the same rows and BM25 profiles as the values.
fn list_matches(
    options: AnalyzerOptions,
    operator: TokenOperator,
    operand: &str,
    rows: &[Vec<&str>],
) -> Vec<usize> {
    let query = TokenQuery::new(options, operator, operand).unwrap();
    let (header, body) = build_index(options, rows.iter().map(|strings| strings.iter().copied()));
    let index = TextIndex::open(header).unwrap();
    let words = index.match_rows(&query, &vec![u64::MAX; rows.len().div_ceil(64)], &body).unwrap();
    let profiles = index.read_profiles(&query, &Vec::from_iter(0..rows.len() as u32), &body).unwrap();
    let other_query = TokenQuery::for_ranking(options, true, "guilty o").unwrap();
    let mut shared_analyzer = ValueAnalyzer::new(options, [&other_query, &query]);
    let mut statistics = Bm25Statistics::default();
    let mut matches = Vec::new();
    for (row, strings) in rows.iter().enumerate() {
        let context = format!("{operand:?} in {strings:?} with {options:?}");
        let is_match = query.matches(strings.iter().copied());
        assert_eq!(
            words.get(row / 64).is_some_and(|word| word >> (row % 64) & 1 == 1),
            is_match,
            "{context}"
        );
        assert_eq!(
            query.matches_text(&shared_analyzer.analyze_value(strings.iter().copied())),
            is_match,
            "{context}"
        );
        assert_eq!(profiles[row], TextProfile::from_strings(&query, strings.iter().copied()), "{context}");
        statistics.add_statistics(&(&profiles[row]).into());
        matches.extend(is_match.then_some(row));
    }
    assert_eq!(index.compute_statistics(&query, [].into_iter(), &[], &body).unwrap(), statistics);
    matches
}

fn is_match(options: AnalyzerOptions, operator: TokenOperator, operand: &str, text: &str) -> bool {
    list_matches(options, operator, operand, &[vec![text]]) == [0]
}

/// Each case has the results of revisions 0 and 1.
fn check_cases(cases: &[(Json, TokenOperator, &str, &str, [bool; 2])]) {
    for (fields, operator, operand, text, expected) in cases {
        let actual = [0, 1]
            .map(|revision| is_match(create_options(fields.clone(), revision), *operator, operand, text));
        assert_eq!(actual, *expected, "{operand:?} in {text:?} with {fields}");
    }
}

#[test]
fn word_with_an_empty_stem_matches_only_itself() {
    let greek = json!({"language": "greek", "stemming": true});
    let tamil = json!({"language": "tamil", "stemming": true});
    check_cases(&[
        (greek.clone(), ALL, "ιστός", "όταν", [true, false]),
        (greek.clone(), ALL, "ιστός", "ο ΙΣΤΟΣ", [true, true]),
        (greek.clone(), PREFIX, "ιστο", "late payment", [true, false]),
        (greek, PREFIX, "ιστο", "η ιστορία", [true, true]),
        (tamil, ALL, "பட்டு", "பற்றி", [true, false]),
    ]);
}

#[test]
fn prefix_matches_the_unstemmed_words() {
    let stemming = json!({"stemming": true});
    check_cases(&[
        (stemming.clone(), PREFIX, "copy", "copyright", [false, true]),
        (stemming.clone(), PREFIX, "party", "partial", [true, false]),
        (stemming.clone(), PREFIX, "universit", "University", [false, true]),
        (stemming.clone(), PREFIX, "university", "universe", [true, false]),
        (stemming, PREFIX, "payments runni", "running payment", [false, true]),
        (json!({"stemming": true, "ascii_folding": true}), PREFIX, "resumes", "résumés", [true, true]),
        (json!({"language": "greek"}), PREFIX, "προς", "προσφορά", [false, true]),
    ]);
}

#[test]
fn spelling_variants_match() {
    let folding = |language| json!({"language": language, "stemming": true, "ascii_folding": true});
    check_cases(&[
        (folding("english"), ALL, "resume", "résumé", [false, true]),
        (folding("spanish"), ALL, "obligacion", "obligación", [false, true]),
        (folding("spanish"), SEQUENCE, "la obligación", "la obligaciones", [true, true]),
        (json!({"stemming": true}), ALL, "smith", "Smith’s", [false, true]),
        (json!({}), ALL, "don't", "don’t", [false, true]),
        (json!({}), ALL, "confidential", "conﬁden\u{AD}tial", [false, true]),
        (json!({"case_sensitive": true}), ALL, "Müller", "Mu\u{308}ller", [false, true]),
        (json!({}), ALL, "νομος", "ΝΟΜΟΣ", [false, true]),
        (json!({"language": "greek"}), ALL, "νόμος", "ΝΟΜΟΣ", [false, true]),
        (json!({}), ALL, "istanbul", "İstanbul", [false, true]),
        (json!({"language": "turkish"}), ALL, "ırmak", "IRMAK", [false, true]),
        (json!({"language": "turkish"}), ALL, "kir", "KIR", [true, false]),
        (json!({}), ALL, "Straße", "STRASSE", [false, true]),
        (json!({}), SEQUENCE, "attorney client privilege", "attorney®client© privilege™", [false, true]),
        (json!({}), SEQUENCE, "Acme 👍", "Acme™ 👍", [false, true]),
        (json!({}), ALL, "smith", "john.smith@firm.com Smith's", [false, false]),
    ]);
}

#[test]
fn stop_words_are_those_of_the_list_before_ascii_folding() {
    let folding = |language| json!({"language": language, "remove_stopwords": true, "ascii_folding": true});
    check_cases(&[
        (folding("spanish"), ALL, "uña rota", "pierna rota", [false, false]),
        (folding("french"), SEQUENCE, "placement sûr", "placement risqué", [false, false]),
        (folding("swedish"), ALL, "hår", "HÅR", [true, true]),
        (folding("german"), ALL, "Vertrag für Miete", "Vertrag Miete", [true, true]),
        (folding("german"), ALL, "daß Miete", "Miete", [true, true]),
        (folding("german"), ALL, "DASS Miete", "Miete", [false, true]),
    ]);
}

#[test]
fn narrow_no_break_space_separates_words() {
    check_cases(&[
        (json!({}), ALL, "confidentiel", "«\u{202F}confidentiel\u{202F}»", [false, true]),
        (json!({}), SEQUENCE, "at 10:30 AM", "at 10:30\u{202F}AM", [false, true]),
        (json!({}), SEQUENCE, "10\u{202F}000 euros", "10 000 euros", [false, true]),
    ]);
    let operand = "a\u{202F}".repeat(2000);
    assert!(
        TokenQuery::new(AnalyzerOptions::default(), ALL, &operand).unwrap_err().to_string().contains("1025")
    );
}

#[test]
fn outer_stop_word_of_a_sequence_needs_a_word_of_the_same_string() {
    let rows = [
        vec!["Not guilty."],
        vec!["Guilty."],
        vec!["found", "guilty", "of"],
        vec!["guilty or not guilty of fraud"],
        vec!["the", "a guilty the"],
        vec![],
    ];
    let list_rows = |revision, operand| {
        list_matches(create_options(json!({"remove_stopwords": true}), revision), SEQUENCE, operand, &rows)
    };
    assert_eq!(list_rows(1, "not guilty"), [0, 3, 4]);
    assert_eq!(list_rows(1, "guilty of"), [3, 4]);
    assert_eq!(list_rows(1, "is not guilty of the"), [3]);
    assert_eq!(list_rows(0, "not guilty"), [0, 1, 2, 3, 4]);
}

#[test]
fn each_language_agrees_with_an_independent_tokenizer_in_any_case() {
    for (language, sentence, [form, other_form]) in LANGUAGES {
        let uppercase =
            if language == "turkish" { sentence.replace('i', "İ") } else { sentence.into() }.to_uppercase();
        let words = Vec::from_iter(sentence.unicode_words());
        for (stemming, ascii_folding) in [(false, false), (false, true), (true, false), (true, true)] {
            let options = create_options(
                json!({"language": language, "stemming": stemming, "ascii_folding": ascii_folding}),
                1,
            );
            let rows = [vec![sentence], vec![uppercase.as_str()], vec!["zzz"]];
            assert_eq!(
                TokenQuery::new(options, ALL, sentence).unwrap().count_tokens(),
                words.len(),
                "{sentence}"
            );
            assert_eq!(list_matches(options, SEQUENCE, &words.join(" "), &rows), [0, 1], "{options:?}");
            for word in &words {
                let prefix = String::from_iter(word.graphemes(true).take(4));
                assert_eq!(
                    list_matches(options, PREFIX, &prefix, &rows),
                    [0, 1],
                    "{prefix} with {options:?}"
                );
            }
            assert_eq!(is_match(options, ALL, form, other_form), stemming, "{form} with {options:?}");
        }
    }
}

/// Two words must match if they do with only one of `stemming` and `ascii_folding`.
#[test]
fn combined_options_match_what_each_of_them_matches() {
    const WORDS: [&str; 8] =
        ["obligación", "obligacion", "obligaciones", "García", "garcia", "pagó", "pago", "de"];
    let random = &mut StdRng::seed_from_u64(1);
    let mut draw_text = |max_count| {
        Vec::from_iter((0..random.random_range(1..=max_count)).map(|_| *WORDS.choose(random).unwrap()))
            .join(" ")
    };
    let texts = Vec::from_iter((0..400).map(|_| draw_text(6)));
    let rows = Vec::from_iter(texts.chunks(2).map(|texts| vec![texts[0].as_str(), &texts[1]]));
    for operand in (0..12).map(|_| draw_text(3)).filter(|operand| operand.len() > 8) {
        for operator in [ALL, PREFIX, SEQUENCE, TokenOperator::Sequence { slop: 2 }] {
            let list_rows = |stemming, ascii_folding| {
                let fields = json!({
                    "language": "spanish", "remove_stopwords": true, "stemming": stemming, "ascii_folding": ascii_folding,
                });
                list_matches(create_options(fields, 1), operator, &operand, &rows)
            };
            let combined_rows = list_rows(true, true);
            for row in [list_rows(true, false), list_rows(false, true)].concat() {
                assert!(combined_rows.contains(&row), "{operator:?} {operand:?} in {:?}", rows[row]);
            }
        }
    }
}

#[test]
fn operands_with_wrong_matches_are_refused_with_their_cause() {
    let stemming = json!({"stemming": true});
    for (fields, operator, operand, expected) in [
        (json!({"language": "greek", "stemming": true}), ALL, "ο ιστός", Some("empty stem")),
        (json!({"language": "greek", "stemming": true}), ALL, "νόμος", None),
        (stemming.clone(), PREFIX, "party", Some("only stems")),
        (stemming.clone(), PREFIX, "universit", Some("only stems")),
        (stemming, PREFIX, "parties ABC001", None),
        (json!({}), PREFIX, "party", None),
        (json!({}), ALL, "νομος", Some("final sigma")),
        (json!({"case_sensitive": true}), ALL, "νομος", None),
        (json!({"language": "turkish"}), ALL, "ihale", Some("Turkish i")),
        (json!({"remove_stopwords": true}), SEQUENCE, "not guilty", Some("stop word")),
        (json!({"remove_stopwords": true}), SEQUENCE, "found not guilty", None),
    ] {
        let check_operand = |revision| {
            TokenQuery::new(create_options(fields.clone(), revision), operator, operand)
                .unwrap()
                .check_exactness()
        };
        assert_eq!(check_operand(1), Ok(()));
        let message = check_operand(0).err().map(|error| error.to_string());
        assert_eq!(message.is_some(), expected.is_some(), "{operand}: {message:?}");
        assert!(
            message.zip(expected).is_none_or(|(message, expected)| message.contains(expected)),
            "{operand}"
        );
    }
    for (operator, operand, is_exact) in
        [(ALL, "privileg* memo", false), (PREFIX, "memo privileg*", true), (ALL, "**bold** 5*3", true)]
    {
        let query = TokenQuery::new(AnalyzerOptions::default(), operator, operand).unwrap();
        assert_eq!(query.check_exactness().is_ok(), is_exact, "{operand}");
    }
}

/// The stemmer would copy this word 500,000 times, which takes minutes. Its stem would end with `ai`.
#[test]
fn long_word_of_an_operand_is_not_stemmed() {
    let word = "ay".repeat(500_000) + "ing";
    for revision in [0, 1] {
        let options = create_options(json!({"stemming": true}), revision);
        assert!(TokenQuery::new(options, ALL, &word).unwrap_err().to_string().contains("max_token_length"));
        assert!(format!("{:?}", TokenQuery::for_ranking(options, true, &word).unwrap()).contains("aying\""));
    }
}

#[test]
fn options_of_revision_0_have_the_fields_of_release_0_3_0() {
    let stored = json!({
        "language": "german", "stemming": true, "remove_stopwords": false, "case_sensitive": false,
        "ascii_folding": true, "max_token_length": 20,
    });
    let options: AnalyzerOptions = serde_json::from_value(stored.clone()).unwrap();
    assert_eq!((options.revision, json!(options)), (0, stored));
    let pair = (options, AnalyzerOptions::default());
    assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&pair).unwrap()), Ok(pair));
}

#[test]
fn backslash_escapes_within_a_glob_class_unless_the_filter_is_older() {
    for (glob, text, expected) in [
        (r"[a\-z]", "-", [Some(false), Some(true)]),
        (r"[a\-z]", "m", [Some(true), Some(false)]),
        (r"[\]]", "]", [Some(false), Some(true)]),
        (r"[\!a]", "\\", [Some(true), Some(false)]),
        (r"[!\\]", "\\", [Some(false), Some(false)]),
        (r"[+-\]]", "A", [Some(false), Some(true)]),
        (r"[/\]", "\\", [Some(true), None]),
        ("[]a-]", "-", [Some(true), Some(true)]),
        ("[a-", "a", [None, None]),
    ] {
        let actual = [false, true].map(|has_class_escapes| {
            Pattern::new(PatternSyntax::Glob, glob, has_class_escapes)
                .ok()
                .map(|pattern| pattern.matches([text]))
        });
        assert_eq!(actual, expected, "{glob} on {text:?}");
    }
}

#[test]
fn repeated_prefix_reads_no_postings_again() {
    let options = AnalyzerOptions::default();
    let texts = Vec::from_iter((0..64).map(|row| format!("abb{row} abc{row}x abc{row}y abd{row}")));
    let (header, body) = build_index(options, texts.iter().map(|text| [text.as_str()].into_iter()));
    let index = TextIndex::open(header).unwrap();
    let match_prefix = |prefix, source: &Vec<u8>| {
        index.match_rows(&TokenQuery::new(options, PREFIX, prefix).unwrap(), &[u64::MAX], source).ok()
    };
    assert_eq!(match_prefix("abc6", &Vec::new()), None);
    for source in [&body, &Vec::new()] {
        assert_eq!(match_prefix("abc6", source), Some(vec![1 << 6 | 0b1111 << 60]));
    }
    assert_eq!(match_prefix("abc", &body), Some(vec![u64::MAX]));
}

/// Stored indexes have these terms and positions. A change, also by a dependency, needs a new revision.
#[test]
fn index_of_each_revision_never_changes() {
    let hash_indexes = |revision| {
        let mut hasher = xxhash_rust::xxh3::Xxh3::new();
        for (language, sentence, forms) in LANGUAGES {
            let uppercase = sentence.to_uppercase();
            let rows = [[sentence, &uppercase], forms, ["conﬁden\u{AD}tial® don’t", "İ 10² 👍 本契約"]];
            for option in ["stemming", "remove_stopwords", "case_sensitive"] {
                for ascii_folding in [false, true] {
                    let fields = json!({"language": language, option: true, "ascii_folding": ascii_folding});
                    let options = create_options(fields, revision);
                    if options.check_consistency().is_ok() {
                        let index = build_index(options, rows.iter().map(|strings| strings.iter().copied()));
                        hasher.update(&postcard::to_stdvec(&index).unwrap());
                    }
                }
            }
        }
        hasher.digest()
    };
    assert_eq!([0, 1].map(hash_indexes), [13222845035204776943, 7605709261251034554]);
}
