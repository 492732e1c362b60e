/**
 * Breaks a local cluster's processes, links and disks, within what the promises allow, and waits
 * for it to recover.
 */
@NullMarked
package quarry.meta.faults.inject;

import org.jspecify.annotations.NullMarked;
