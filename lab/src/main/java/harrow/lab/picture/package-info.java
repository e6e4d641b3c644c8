/** report.html: a run drawn along one time axis, in a file that needs no script and no network. */
package harrow.lab.picture;
