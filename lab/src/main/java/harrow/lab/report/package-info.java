/** The figures of a run, as data, as report.json and as a table. */
package harrow.lab.report;
