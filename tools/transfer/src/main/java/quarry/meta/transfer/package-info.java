/**
 * Moves a namespace between files and a cluster, through the public client. {@link
 * quarry.meta.transfer.Importer} reads S3 Inventory, CSV and JSON Lines; {@link
 * quarry.meta.transfer.Exporter} writes JSON Lines that it reads back whole.
 */
@NullMarked
package quarry.meta.transfer;

import org.jspecify.annotations.NullMarked;
