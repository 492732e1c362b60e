/**
 * Judges a history against the promises. It uses no code of the server: the rules for writes,
 * listings and views are written again here, from the documents.
 */
@NullMarked
package quarry.meta.faults.check;

import org.jspecify.annotations.NullMarked;
