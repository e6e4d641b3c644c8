/** {@code harrow web}, and the verbs that let people in and put them out. */
package harrow.cli.web;
