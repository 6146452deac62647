import js from "@eslint/js";
import globals from "globals";

export default [
  { ignores: ["build/", "carry/"] },
  js.configs.recommended,
  { rules: { eqeqeq: ["error", "smart"], "no-var": "error", "prefer-const": "error", "no-eval": "error" } },
  {
    files: ["web/**"],
    languageOptions: { globals: globals.browser },
    // Names come from publishers and operators, and must stay text.
    rules: {
      "no-restricted-properties": ["error", { property: "innerHTML" }, { property: "insertAdjacentHTML" }],
    },
  },
  {
    files: ["api/**", "tests/**", "experiments/**"],
    languageOptions: { globals: { ...globals.node, ...globals.browser } },
  },
];
