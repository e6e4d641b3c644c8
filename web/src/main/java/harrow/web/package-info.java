/** The page of {@code harrow web}, and the requests that it makes. */
package harrow.web;
