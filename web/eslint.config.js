import js from "@eslint/js";

export default [
  js.configs.recommended,
  {
    rules: {
      // The type checker finds these, and knows the browser's names.
      "no-undef": "off",
      eqeqeq: "error",
      "no-shadow": "error",
      "prefer-const": "error",
    },
  },
];
