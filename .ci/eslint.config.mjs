// For the status page's script, which runs in a browser with no build step.
const browser = "AbortSignal clearTimeout document fetch location sessionStorage setTimeout window";
const rules =
  "eqeqeq no-dupe-keys no-eval no-implied-eval no-undef no-unreachable no-unused-vars no-var prefer-const";
const each = (names, value) => Object.fromEntries(names.split(" ").map((name) => [name, value]));

export default [{ languageOptions: { globals: each(browser, "readonly") }, rules: each(rules, "error") }];
