/** Who may use the page, and how they are let in. */
package harrow.web.people;
