//! Estimates the time to compile a case-insensitive pattern. `regex_syntax` folds the case of a class by visiting each
//! of its code points, before any size limit applies.

use regex_syntax::ast::{self, Ast, ClassSet, ClassSetItem, Flag, Flags};
use regex_syntax::hir::translate::Translator;
use regex_syntax::hir::{Class, HirKind};

pub(crate) const CODE_POINT_COUNT: u64 = char::MAX as u64 + 1;

/// Returns an upper bound on the code points that the translation of `expression` visits, or 0 if it is invalid.
pub(crate) fn count_folded_code_points(expression: &str, is_case_insensitive: bool) -> u64 {
    let Ok(tree) = ast::parse::Parser::new().parse(expression) else { return 0 };
    let Ok(count) = ast::visit(&tree, FoldCounter { expression, is_case_insensitive, count: 0 });
    count
}

struct FoldCounter<'a> {
    expression: &'a str,
    /// Whether the flag was set at any earlier position.
    is_case_insensitive: bool,
    count: u64,
}

impl FoldCounter<'_> {
    fn measure_named_class(&self, class: &Ast) -> u64 {
        match Translator::new().translate(self.expression, class).map(|hir| hir.into_kind()) {
            Ok(HirKind::Class(Class::Unicode(class))) => class.iter().map(|range| range.len() as u64).sum(),
            _ => 1,
        }
    }

    /// Adds the cost of `set`, and returns an upper bound on its members. The parser limits the depth.
    fn visit_set(&mut self, set: &ClassSet) -> u64 {
        match set {
            ClassSet::Item(item) => self.visit_item(item),
            ClassSet::BinaryOp(operation) => {
                let width = self.visit_set(&operation.lhs) + self.visit_set(&operation.rhs);
                self.count += width;
                width.min(CODE_POINT_COUNT)
            }
        }
    }

    /// Like [`Self::visit_set`]. A class is folded before it is negated.
    fn visit_item(&mut self, item: &ClassSetItem) -> u64 {
        match item {
            ClassSetItem::Empty(_) | ClassSetItem::Literal(_) => 1,
            ClassSetItem::Range(range) => u64::from(range.end.c) - u64::from(range.start.c) + 1,
            ClassSetItem::Ascii(class) if class.negated => CODE_POINT_COUNT,
            ClassSetItem::Ascii(_) => 128,
            ClassSetItem::Perl(class) => self.measure_named_class(&Ast::class_perl(class.clone())),
            ClassSetItem::Unicode(class) => {
                let width = self.measure_named_class(&Ast::class_unicode(class.clone()));
                self.count += if class.is_negated() { CODE_POINT_COUNT - width } else { width };
                width
            }
            ClassSetItem::Bracketed(class) => {
                let width = self.visit_set(&class.kind);
                self.count += width;
                if class.negated { CODE_POINT_COUNT } else { width }
            }
            ClassSetItem::Union(union) => {
                union.items.iter().map(|item| self.visit_item(item)).sum::<u64>().min(CODE_POINT_COUNT)
            }
        }
    }

    fn visit_flags(&mut self, flags: Option<&Flags>) {
        self.is_case_insensitive |=
            flags.and_then(|flags| flags.flag_state(Flag::CaseInsensitive)) == Some(true);
    }
}

impl ast::Visitor for FoldCounter<'_> {
    type Output = u64;
    type Err = std::convert::Infallible;

    fn finish(self) -> Result<u64, Self::Err> {
        Ok(self.count)
    }

    fn visit_pre(&mut self, node: &Ast) -> Result<(), Self::Err> {
        match node {
            Ast::Flags(flags) => self.visit_flags(Some(&flags.flags)),
            Ast::Group(group) => self.visit_flags(group.flags()),
            Ast::ClassUnicode(class) if self.is_case_insensitive => {
                self.visit_item(&ClassSetItem::Unicode((**class).clone()));
            }
            Ast::ClassBracketed(class) if self.is_case_insensitive => {
                self.count += self.visit_set(&class.kind)
            }
            _ => {}
        }
        Ok(())
    }
}
