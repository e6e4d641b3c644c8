/** What clients sent and got, checked on arrival and condensed where it arises. */
package harrow.lab.record;
