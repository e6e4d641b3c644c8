/** {@code harrow demo}: a split and a merge of real nodes, told as it happens. */
package harrow.cli.demo;
