import js from '@eslint/js';

export default [
  js.configs.recommended,
  {
    rules: {
      // tsc reports undefined names, and knows the browser's globals.
      'no-undef': 'off',
      'curly': 'error',
      'eqeqeq': 'error',
      'no-shadow': 'error',
      'no-var': 'error',
      'prefer-const': 'error',
      'max-lines-per-function': ['error', 70],
    },
  },
];
