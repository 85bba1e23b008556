# A narrow no-break space joined words

Found by a model tester of the new analyzer. `confidentiel` missed French text with U+202F before a colon, and `10:30 AM` missed the reply header of a mail.

## Cause

Unicode word boundaries join at U+202F, as at an underscore.

## Fix

Revision 1 divides the text there before it segments.

## Cost

One more scan of the text for a byte.

## Tests

`narrow_no_break_space_separates_words`.
