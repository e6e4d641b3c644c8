/** What the node has said, in the form in which pages are told it. One thread runs all of it. */
package harrow.web.talk;
