/** Runs, the levels that they form, and the one way to walk any stack of layers. */
@NullMarked
package quarry.meta.listenerstore.run;

import org.jspecify.annotations.NullMarked;
