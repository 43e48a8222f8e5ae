package watch

// queue is a FIFO that holds no memory while it is empty.
type queue[Element any] []Element

func (q *queue[Element]) pushBack(element Element) { *q = append(*q, element) }

func (q *queue[Element]) popFront() (element Element) {
	element, (*q)[0] = (*q)[0], element
	if *q = (*q)[1:]; len(*q) == 0 {
		*q = nil
	}
	return element
}
