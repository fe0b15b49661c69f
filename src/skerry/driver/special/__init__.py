"""Operations that issue their own steps, because no rule describes them."""
