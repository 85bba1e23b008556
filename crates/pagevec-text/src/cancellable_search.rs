//! Searches a long string for a large pattern. That takes states times bytes, and no engine of the library can be
//! interrupted.

use pagevec_error::unwind_if_cancelled;
use regex_automata::Input;
use regex_automata::hybrid::dfa::{Cache, DFA};
use regex_automata::nfa::thompson::{NFA, State, WhichCaptures};
use regex_automata::util::syntax;

/// The lazy DFA gives up unless each state that it builds serves this many bytes, which bounds its time.
const MIN_BYTES_PER_STATE: usize = 256;

pub struct CancellableSearch {
    nfa: NFA,
    /// `None` if the pattern is too large for the cache.
    dfa: Option<(DFA, Cache)>,
}

impl CancellableSearch {
    /// `expression` must be valid under `syntax`.
    pub fn new(expression: &str, syntax: syntax::Config) -> Self {
        let config = NFA::config().which_captures(WhichCaptures::None);
        let nfa = NFA::compiler().syntax(syntax).configure(config).build(expression);
        let nfa = nfa.expect("the expression has been compiled before");
        let config = DFA::config()
            .unicode_word_boundary(true)
            .minimum_cache_clear_count(Some(1))
            .minimum_bytes_per_state(Some(MIN_BYTES_PER_STATE));
        let dfa = DFA::builder().configure(config).build_from_nfa(nfa.clone()).ok();
        Self { nfa, dfa: dfa.map(|dfa| (dfa.clone(), dfa.create_cache())) }
    }

    pub fn matches_string(&mut self, text: &str) -> bool {
        let input = Input::new(text).earliest(true);
        match self.dfa.as_mut().map(|(dfa, cache)| dfa.try_search_fwd(cache, &input)) {
            Some(Ok(found)) => found.is_some(),
            _ => self.simulate_nfa(text),
        }
    }

    /// Follows the set of reachable states through `text`.
    fn simulate_nfa(&self, text: &str) -> bool {
        let (nfa, bytes) = (&self.nfa, text.as_bytes());
        let mut visit_offsets = vec![usize::MAX; nfa.states().len()];
        let (mut current_states, mut next_states) = (Vec::new(), Vec::new());
        for offset in 0..=bytes.len() {
            unwind_if_cancelled();
            current_states.extend(text.is_char_boundary(offset).then(|| nfa.start_anchored()));
            while let Some(id) = current_states.pop() {
                if std::mem::replace(&mut visit_offsets[id.as_usize()], offset) == offset {
                    continue;
                }
                match nfa.state(id) {
                    State::ByteRange { trans } => {
                        next_states.extend(trans.matches(bytes, offset).then_some(trans.next))
                    }
                    State::Sparse(transitions) => next_states.extend(transitions.matches(bytes, offset)),
                    State::Dense(transitions) => next_states.extend(transitions.matches(bytes, offset)),
                    State::Look { look, next } => current_states
                        .extend(nfa.look_matcher().matches(*look, bytes, offset).then_some(*next)),
                    State::Union { alternates } => current_states.extend_from_slice(alternates),
                    State::BinaryUnion { alt1, alt2 } => current_states.extend([*alt1, *alt2]),
                    State::Capture { next, .. } => current_states.push(*next),
                    State::Fail => {}
                    State::Match { .. } => return true,
                }
            }
            std::mem::swap(&mut current_states, &mut next_states);
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use pagevec_error::CancellationFlag;
    use rand::SeedableRng;
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use regex_automata::meta::Regex;

    use super::*;

    #[test]
    fn both_engines_agree_with_the_library() {
        let mut generator = StdRng::seed_from_u64(1);
        let parts = [
            "a",
            "É",
            r"\w+",
            r"\b",
            r"\B",
            r"(?-u:\B)",
            ".{0,2}",
            "^",
            "$",
            "(?m:^)",
            "(a|é )",
            "[^a]*",
            "|",
            "",
        ];
        for index in 0..300 {
            let expression = String::from_iter((0..3).map(|_| *parts.choose(&mut generator).unwrap()));
            let syntax = syntax::Config::new().case_insensitive(index % 2 == 0);
            let regex = Regex::builder().syntax(syntax).build(&expression).unwrap();
            let mut search = CancellableSearch::new(&expression, syntax);
            for length in 0..8 {
                let text = String::from_iter(
                    (0..length).map(|_| ['a', 'é', ' ', '\n', '’'].choose(&mut generator).unwrap()),
                );
                let results = [search.matches_string(&text), search.simulate_nfa(&text)];
                assert_eq!(results, [regex.is_match(&text); 2], "{expression:?} on {text:?}");
            }
        }
    }

    #[test]
    fn cancelled_search_has_no_result() {
        let mut search = CancellableSearch::new(r"\w+.{0,30}\bz", syntax::Config::new());
        let flag = CancellationFlag::default();
        flag.cancel_computation();
        let search_text =
            std::panic::AssertUnwindSafe(|| flag.run_cancellable(|| search.matches_string("é’é")));
        assert!(std::panic::catch_unwind(search_text).is_err());
    }
}
