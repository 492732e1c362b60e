# A migration garbled headers outside ASCII

Fixed in 0.7.0. Found by independent model-run testing of the operator's tools.

**How it showed.** The old store sent `résumé.pdf` as UTF-8 in a header. The record got `rÃ©sumÃ©.pdf`, was marked whole, and passed the cut-over.

**Cause.** The HTTP client gives each byte of a header as one character, and `StoreHeaders` took those for the text.

**Fix.** Every header that is kept is decoded as UTF-8. An object with other bytes is named and left, since nothing says which encoding they have. Its headers can come in its row instead.

Records that 0.6.0 garbled stay so: they say that their headers are whole, and the garbled text is valid too.

**Test.** `HeaderCopierTest.aHeadersBytesAreReadAsUtf8OrItsObjectIsLeft`.
